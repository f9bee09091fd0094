# Scaling on separate machines

## Questions

Each cluster was started for one question that processes on one machine had left open.

1. Four nodes on one machine keep 90% of their workers busy on a backlog (`flow-control.md`). Does that hold on 4 machines, whose packets take time and cost CPU? The release was 52% busy there.
