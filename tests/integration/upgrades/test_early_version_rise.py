"""A simulated leader change during a rolling upgrade with the least upgrade delay."""

import subprocess

from known_bugs import mark_known_bug
from lockstep_command import BINARY, PROJECT_ROOT


# Any change of the protocol alters the seed's schedule.
@mark_known_bug(474, is_deterministic=False)
def test_cluster_version_waits_for_a_rejoining_node():
    command = [BINARY.with_name("simulate"), "--kind=upgrade", "--seed=9148246", "--count=1"]
    result = subprocess.run(command, cwd=PROJECT_ROOT, capture_output=True, text=True, timeout=600)
    assert result.returncode == 0, result.stdout
