#include "plan/option_class.h"

#include <gtest/gtest.h>

#include "connectors/diagnostic_sinks.h"
#include "connectors/filesystem/file_sink.h"
#include "connectors/filesystem/file_source.h"
#include "connectors/generator/generator_source.h"
#include "connectors/jdbc/jdbc_connector.h"
#include "connectors/kafka/kafka_connector.h"
#include "sql/compile_job.h"

namespace lockstep {
namespace {

// Expects a class for every key that the connector and its formats look up, whether or not `options` has it.
template <typename Connector>
void ExpectKeysAreClassified(std::shared_ptr<const Connector> (*create_connector)(const ConnectorContext&),
                             const std::string& options) {
  const LogicalPlan plan =
      CompileJob(fmt::format("CREATE TABLE t (user_id STRING) WITH ({}); INSERT INTO t TABLE t", options));
  OptionReader reader(*plan.tables.front());
  create_connector({plan.tables.front(), reader, plan.settings, testing::TempDir()});
  constexpr bool kIsSource = std::is_same_v<Connector, Source>;
  for (const std::string& key : reader.known_keys()) {
    EXPECT_TRUE(ClassifyTableOption(key, {kIsSource, !kIsSource})) << "add '" << key << "' to plan/option_class.cpp";
  }
}

TEST(OptionClassTest, EveryOptionOfEveryConnectorAndFormatIsClassified) {
  for (const std::string format : {"json", "csv", "avro", "parquet"}) {
    const std::string options = fmt::format("'connector' = 'filesystem', 'path' = 'p', 'format' = '{}'", format);
    ExpectKeysAreClassified(CreateFileSource, options);
    ExpectKeysAreClassified(CreateFileSink, options);
  }
  for (const std::string format : {"json", "csv", "avro", "avro-confluent"}) {
    std::string options =
        "'connector' = 'kafka', 'topic' = 't', 'properties.bootstrap.servers' = 'broker.invalid:9092', "
        "'properties.group.id' = 'g', 'key.fields' = 'user_id'";
    for (const char* part : {"key", "value"}) {
      options += fmt::format(", '{0}.format' = '{1}', '{0}.{1}.url' = 'http://registry.invalid'", part, format);
    }
    ExpectKeysAreClassified(CreateKafkaSource, options);
    ExpectKeysAreClassified(CreateKafkaSink, options);
  }
  const std::string jdbc_options = "'connector' = 'jdbc', 'url' = 'jdbc:postgresql:billing', 'table-name' = 't'";
  ExpectKeysAreClassified(CreateJdbcSource, jdbc_options);
  ExpectKeysAreClassified(CreateJdbcSink, jdbc_options);
  ExpectKeysAreClassified(CreateGeneratorSource, "'connector' = 'vireo-generator'");
  ExpectKeysAreClassified(CreatePrintSink, "'connector' = 'print'");
  ExpectKeysAreClassified(CreateBlackholeSink, "'connector' = 'blackhole'");
}

TEST(OptionClassTest, ANewKeyHasNoClass) {
  for (const char* key : {"new", "scan.new", "sink.new", "json.new", "value.csv.new", "scan.watermark.new"}) {
    EXPECT_EQ(ClassifyTableOption(key, {true, true}), std::nullopt) << key;
  }
  EXPECT_EQ(ClassifySetting("lockstep.new"), std::nullopt);
}

TEST(OptionClassTest, SecretsAreHarmlessSoThatNoHashOfThemIsStored) {
  for (const char* key :
       {"properties.sasl.jaas.config", "properties.ssl.key.password", "value.avro-confluent.basic-auth.user-info",
        "avro-confluent.bearer-auth.token", "key.avro-confluent.ssl.keystore.password", "avro-confluent.url"}) {
    EXPECT_EQ(ClassifyTableOption(key, {true, true}), OptionClass::kHarmless) << key;
  }
}

}  // namespace
}  // namespace lockstep
