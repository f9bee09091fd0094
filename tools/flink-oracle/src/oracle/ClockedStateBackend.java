package oracle;

import java.lang.reflect.Field;
import java.lang.reflect.Proxy;
import java.util.Map;
import org.apache.flink.configuration.ReadableConfig;
import org.apache.flink.runtime.state.CheckpointableKeyedStateBackend;
import org.apache.flink.runtime.state.OperatorStateBackend;
import org.apache.flink.runtime.state.StateBackend;
import org.apache.flink.runtime.state.StateBackendFactory;
import org.apache.flink.runtime.state.hashmap.HashMapStateBackend;
import org.apache.flink.runtime.state.ttl.TtlTimeProvider;
import org.apache.flink.streaming.api.operators.InternalTimerService;

/** Flink's default backend, whose state TTL follows the clock of docs/equality.md instead of the wall clock. */
public final class ClockedStateBackend implements StateBackend, StateBackendFactory<ClockedStateBackend> {
    /**
     * In append order: the start of the last record's tick in the table whose event is running. Unless a table is
     * passed or ends a step without a record, that is the clock of every operator that the event reaches.
     */
    static volatile long tickMillis;

    private final HashMapStateBackend backend = new HashMapStateBackend();

    @Override
    public ClockedStateBackend createFromConfig(ReadableConfig configuration, ClassLoader classLoader) {
        return this;
    }

    @Override
    @SuppressWarnings("unchecked")
    public <K> CheckpointableKeyedStateBackend<K> createKeyedStateBackend(KeyedStateBackendParameters<K> parameters)
            throws Exception {
        TtlTimeProvider clock = () ->
                CanonicalSchedule.current.appendSettings != null ? tickMillis : readWatermark(parameters.getEnv());
        return backend.createKeyedStateBackend((KeyedStateBackendParameters<K>) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {KeyedStateBackendParameters.class},
                (proxy, method, arguments) ->
                        method.getName().equals("getTtlTimeProvider") ? clock : method.invoke(parameters, arguments)));
    }

    @Override
    public OperatorStateBackend createOperatorStateBackend(OperatorStateBackendParameters parameters) throws Exception {
        return backend.createOperatorStateBackend(parameters);
    }

    /** A keyed operator is the first of its task. Its timer service has the new watermark before any timer fires. */
    private static long readWatermark(Object environment) {
        Object value = environment;
        for (String name : "containingTask invokable mainOperator timeServiceManager timerServices".split(" ")) {
            value = readInheritedField(value, name);
        }
        return ((InternalTimerService<?>) ((Map<?, ?>) value).values().iterator().next()).currentWatermark();
    }

    private static Object readInheritedField(Object object, String name) {
        for (Class<?> type = object.getClass(); ; type = type.getSuperclass()) {
            for (Field field : type.getDeclaredFields()) {
                if (field.getName().equals(name)) {
                    try {
                        return PipelineBarrier.readField(type, object, name);
                    } catch (ReflectiveOperationException failure) {
                        throw new IllegalStateException(failure);
                    }
                }
            }
        }
    }
}
