import com.hazelcast.config.Config;
import com.hazelcast.config.JoinConfig;
import com.hazelcast.core.Hazelcast;
import com.hazelcast.core.HazelcastInstance;
import com.hazelcast.jet.config.JobConfig;
import com.hazelcast.jet.config.ProcessingGuarantee;
import com.hazelcast.jet.pipeline.Pipeline;

/**
 * Runs one workload on an embedded Hazelcast member, from input/events to jet-output/SINK in the current directory.
 * Usage: RunJet WORKLOAD THREAD_COUNT
 */
public final class RunJet {
  private static final String LOOPBACK_ADDRESS = "127.0.0.1";

  private RunJet() {}

  public static void main(String[] arguments) {
    Pipeline pipeline = JetQueries.createPipeline(arguments[0]);
    HazelcastInstance member = Hazelcast.newHazelcastInstance(createConfig(Integer.parseInt(arguments[1])));
    try {
      long cpuMs = ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis();
      System.err.println("startup_cpu_ms=" + cpuMs);
      JobConfig job = new JobConfig().setProcessingGuarantee(ProcessingGuarantee.EXACTLY_ONCE);
      member.getJet().newJob(pipeline, job.setSnapshotIntervalMillis(10_000).setAutoScaling(false)).join();
    } finally {
      member.getLifecycleService().terminate();
    }
  }

  /** The member listens on the loopback interface, looks for no other member, and sends no usage report. */
  private static Config createConfig(int threadCount) {
    Config config = new Config();
    config.setProperty("hazelcast.phone.home.enabled", "false");
    config.setProperty("hazelcast.socket.bind.any", "false");
    config.setProperty("hazelcast.local.localAddress", LOOPBACK_ADDRESS);
    config.setProperty("hazelcast.logging.type", "none");
    config.getNetworkConfig().setPort(0).getInterfaces().setEnabled(true).addInterface(LOOPBACK_ADDRESS);
    JoinConfig join = config.getNetworkConfig().getJoin();
    join.getAutoDetectionConfig().setEnabled(false);
    join.getMulticastConfig().setEnabled(false);
    join.getTcpIpConfig().setEnabled(false);
    join.getAwsConfig().setEnabled(false);
    join.getAzureConfig().setEnabled(false);
    join.getEurekaConfig().setEnabled(false);
    join.getGcpConfig().setEnabled(false);
    join.getKubernetesConfig().setEnabled(false);
    config.getMetricsConfig().setEnabled(false);
    config.getJetConfig().setEnabled(true).setCooperativeThreadCount(threadCount).setBackupCount(0);
    return config;
  }
}
