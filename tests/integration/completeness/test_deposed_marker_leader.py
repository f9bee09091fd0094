"""A running sink leaves a deposed leader of its marker topic, whose writes only time out."""

from background_process import RunningJob
from kafka_driver import KafkaDriver
from kafka_jobs import consume_ids, create_topic, get_table_options, make_messages, write_job
from server_process import wait_until
from stale_broker import StaleBrokerCluster


def test_running_sink_follows_the_new_leader_of_its_marker_topic(require_micromamba, tmp_path):
    with StaleBrokerCluster(tmp_path / "kafka") as kafka, KafkaDriver(kafka.get_bootstrap_servers("PROXY")) as driver:

        def is_led_by_first_broker(topic):
            return driver.describe_partitions(topic)[0]["leader"] == 0

        def create_led_topic(uses_first_broker, settings=None):
            """Kafka draws the leader of a new topic."""
            topics = (create_topic(driver, 1, settings=settings, replica_count=3) for _ in range(100))
            return next(topic for topic in topics if is_led_by_first_broker(topic) == uses_first_broker)

        topic, output_topic = create_led_topic(False), create_led_topic(False)
        marker_topic = create_led_topic(True, {"cleanup.policy": "compact"})
        sink = get_table_options(kafka, output_topic)
        # The timeout must exceed the 10 s for which a single operation is retried.
        sink |= {"sink.marker-topic": marker_topic, "properties.request.timeout.ms": 11_000}
        with RunningJob(write_job(tmp_path / "job", get_table_options(kafka, topic), sink)):
            driver.produce(topic, make_messages([0]))
            wait_until(lambda: consume_ids(driver, output_topic) == [0], "the first row")
            kafka.isolate_first_broker()
            wait_until(lambda: not is_led_by_first_broker(marker_topic), "a new leader")
            driver.produce(topic, make_messages([1]))
            wait_until(lambda: consume_ids(driver, output_topic) == [0, 1], "the second row")
