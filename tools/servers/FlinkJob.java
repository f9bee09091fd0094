import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.table.api.TableEnvironment;

/**
 * Runs a SQL script in an in-process Flink cluster. Usage: FlinkJob JOB_SQL [FLINK_OPTION=VALUE]...
 * A line on the standard input stops the job with a savepoint in that directory, whose path is then printed.
 * An empty line waits for the job to finish.
 */
public final class FlinkJob {
  public static void main(String[] arguments) throws Exception {
    var options = new Configuration();
    for (int index = 1; index < arguments.length; index++) {
      String[] pair = arguments[index].split("=", 2);
      options.setString(pair[0], pair[1]);
    }
    var environment = TableEnvironment.create(options);
    var inserts = environment.createStatementSet();
    for (String statement : Files.readString(Path.of(arguments[0])).strip().split(";")) {
      if (statement.strip().startsWith("INSERT")) {
        inserts.addInsertSql(statement);
      } else {
        environment.executeSql(statement);
      }
    }
    var job = inserts.execute().getJobClient().orElseThrow();
    job.getJobExecutionResult()
        .exceptionally(
            error -> {
              error.printStackTrace();
              Runtime.getRuntime().halt(1);
              return null;
            });
    String directory = new BufferedReader(new InputStreamReader(System.in)).readLine();
    if ("".equals(directory)) {
      job.getJobExecutionResult().get();
    } else if (directory != null) {
      System.out.println(job.stopWithSavepoint(false, directory, SavepointFormatType.CANONICAL).get());
    }
    System.exit(0);
  }
}
