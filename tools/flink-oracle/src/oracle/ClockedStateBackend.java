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
    private final HashMapStateBackend backend = new HashMapStateBackend();

    @Override
    public ClockedStateBackend createFromConfig(ReadableConfig configuration, ClassLoader classLoader) {
        return this;
    }

    @Override
    @SuppressWarnings("unchecked")
    public <K> CheckpointableKeyedStateBackend<K> createKeyedStateBackend(KeyedStateBackendParameters<K> parameters)
            throws Exception {
        WatermarkClock watermarkClock = new WatermarkClock(parameters.getEnv());
        CanonicalSchedule.current.eventListeners.add(watermarkClock::currentTimestamp);
        TtlTimeProvider clock = CanonicalSchedule.current.appendSettings == null
                ? watermarkClock : CanonicalSchedule.current.tickClocks.getClock(parameters.getEnv().getJobVertexId());
        return backend.createKeyedStateBackend((KeyedStateBackendParameters<K>) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {KeyedStateBackendParameters.class},
                (proxy, method, arguments) ->
                        method.getName().equals("getTtlTimeProvider") ? clock : method.invoke(parameters, arguments)));
    }

    @Override
    public OperatorStateBackend createOperatorStateBackend(OperatorStateBackendParameters parameters) throws Exception {
        return backend.createOperatorStateBackend(parameters);
    }

    /** Counts from an operator's first finite watermark, so that earlier entries have the stamp of that watermark. */
    private static final class WatermarkClock implements TtlTimeProvider {
        private final Object environment;
        private long firstWatermark = Long.MIN_VALUE;

        WatermarkClock(Object environment) {
            this.environment = environment;
        }

        @Override
        public synchronized long currentTimestamp() {
            long watermark = readWatermark(environment);
            if (firstWatermark == Long.MIN_VALUE) {
                firstWatermark = watermark;
            }
            return watermark - firstWatermark < 0 ? Long.MAX_VALUE : watermark - firstWatermark;
        }
    }

    /** A keyed operator is the first of its task. Its timer service has the new watermark before any timer fires. */
    private static long readWatermark(Object environment) {
        Object task = readFieldPath(environment, "containingTask invokable");
        if (task == null) {
            return Long.MAX_VALUE; // It has finished, as one with an empty source does at once.
        }
        Object operator = readInheritedField(task, "mainOperator");
        var timerServices = ((Map<?, ?>) readFieldPath(operator, "timeServiceManager timerServices")).values();
        return timerServices.isEmpty()
                ? (Long) readFieldPath(operator, "combinedWatermark combinedWatermarkStatus combinedWatermark")
                : ((InternalTimerService<?>) timerServices.iterator().next()).currentWatermark();
    }

    private static Object readFieldPath(Object object, String fieldNames) {
        for (String name : fieldNames.split(" ")) {
            object = readInheritedField(object, name);
        }
        return object;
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
