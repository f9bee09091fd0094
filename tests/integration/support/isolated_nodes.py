"""Starts nodes whose connections to a broker can be cut."""

from background_process import BackgroundProcess

PARTITION_COUNT = 6


def start_client_node(directory, client_id):
    return BackgroundProcess(directory, "node", "--parallelism", 1, environment={"CLIENT_ID": client_id})
