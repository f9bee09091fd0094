"""The cluster size and the source for tests with one faulty node."""

NODE_COUNT = 3
ONE_PARTITION_SOURCE = {
    "connector": "vireo-generator",
    "scale": "0.0002",
    "partitions": "1",
    "duration": "600 s",
    "real-time": "true",
}
