"""A job with two copies that write one sink."""

import json
import shutil

from ancestry_jobs import WindowJob
from background_process import RunningJob
from kafka_driver import Message

START_TIME_MS = 1_577_836_800_000


class ForkedJob(WindowJob):
    """Has published one window, and has a copy of its store."""

    def __init__(self, kafka, driver, directory, connector):
        super().__init__(kafka, driver, directory, connector)
        self._sql = (directory / "job.sql").read_text()
        self.publish_windows(1)
        shutil.copytree(directory / ".lockstep", directory / "copy")

    def edit_sql(self, aggregate="COUNT(*)", condition=""):
        (self.directory / "job.sql").write_text(f"{self._sql.replace('COUNT(*)', aggregate)[:-1]} {condition};")

    def read_marker(self):
        if "topic" in self.sink:
            messages = self.driver.consume(f"_lockstep.{self.sink['topic']}")
            return json.loads([message.value for message in messages if message.key.startswith("complete/")][-1])
        while True:
            try:
                return json.loads(max(self.directory.glob("output/results/_lockstep/complete-*")).read_text())
            except (FileNotFoundError, ValueError):  # The next marker has replaced it.
                continue

    def raise_marker(self, window_count, *arguments):
        self.close_windows(window_count)
        self.wait_for_second(10 * window_count, *arguments)

    def produce_second(self, second):
        self.driver.produce(self._source["topic"], [Message(json.dumps({"event_time": f"2020-01-01 00:00:{second}"}))])

    def wait_for_second(self, second, *arguments):
        """Runs the job until the marker has reached that second."""
        watermark = START_TIME_MS + second * 1000
        with RunningJob(self.directory, "--allow-changes", *arguments) as process:
            process.wait_until(lambda: self.read_marker()["output_watermark"] >= watermark, "the marker")
            process.wait_for_checkpoints(1)
            process.stop()

    def check_refusal(self, *arguments):
        marker, rows = self.read_marker(), self.read_rows()
        assert "behind that marker" in self.run_until_failure("--allow-changes", *arguments)
        assert (self.read_marker(), self.read_rows()) == (marker, rows)
