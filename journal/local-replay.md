# Replaying only the lost node

## Problem

After a failure every node discards its state and repeats up to a checkpoint interval of work. Results are a function of the log,
so the survivors could keep their state, and only the lost key groups be replayed. The question was whether that is faster.

## Designs

| Design | Verdict |
|---|---|
| Read all input again, and keep only the lost key groups' rows | It fails for a second stage, whose input comes from operators on the survivors. Decoding, most of the cost, is repeated anyway. |
| Survivors roll back to a snapshot in memory | It saves reading state, but every node still replays. |
| Survivors take a checkpoint after the failure | They are stuck in different epochs and stages, and cannot finish them without the lost node. |
| Survivors log their frames, and a new engine takes the lost node's index | Built; its source is in `experiments/local_replay`. The survivors' engines notice only a delay. |

The last design needs the replay's frames to be equivalent to those that the lost node had already sent to some survivors. By default they are not:
which results an epoch emits depends on a row budget and on the order of a table, and combiners flush when they choose to. So in this
mode each epoch emits everything due and flushes its combiners. Overrides and spilling depend on timing too. Instead of saving each override
before its use, a frame says since which epoch its sender has made none. If one is not in a saved checkpoint, the job rolls back.

The simulator catches the removal of either rule, although rarely, since its cases are small: 1 of 1,500 schedules gave wrong rows without
exhaustive epochs, and 3 of 1,500 failed without the check for overrides and spilling.

## Comparison

    python3 -m bench.run_fault_job DIRECTORY none kill-follower pause-follower kill-follower pause-follower --nodes 4 \
      --rate 500000 --partitions 63 --fault-seconds 20 --period-seconds 32 --node-option=--recovery=replay

Four seeds, each with both modes in turn on one virtual machine with 8 AMD EPYC cores, which also ran Kafka and MinIO. 63 partitions
include no sparse one, so there were no overrides. Vireo's own input with an idle timeout has them all the time, and would rarely be replayed.

| | Rollback | Replay |
|---|---|---|
| CPU-seconds per million events, without a failure | 1.60, 1.93, 1.59, 2.12 | 2.16, 2.26, 2.10, 2.72 |
| Seconds to new rows: killed 9 s after a checkpoint | 1.5, 1.6, 1.8, 1.9 | 3.1, 4.0, 3.1, 5.1 |
| Killed soon after a checkpoint | 0.6, 0.9, 0.9, 1.2 | 2.2, 1.3, 1.1, 2.0 |
| Paused (8 faults) | 3.3 to 4.2 | 4.3 to 5.0; two rolled back, in 3.8 and 3.9 |
| Greatest commit delay in the 31 s after a kill | 11.7 to 13.2 | 11.5 to 14.1 |
| The same after a pause | 9.1 to 11.1 | 6.9 to 10.3 |
| The same without a fault | 11.9 to 12.7 | 12.0 to 13.1 |

The greatest delay is about that without a fault or lower, in both modes. It mostly reflects where the ordinary 10 s intervals fall.

**Rollback is the default.** Replay costs 17 to 35% more CPU time all the time, and was slower to new rows. One node replays a quarter of the work no faster than four replay all of it,
and the leader does that beside its own share. The job must then restart anyway, to spread the lost key groups. Reading state is not
what takes the time: the checkpoints had 100 MB or so. Spreading the replay over the survivors would need the logged frames to be divided again by key, and was not built.

A run with `--check` at 100,000 events per second had 5 faults, 4 of them replayed, and all 643,564 rows equalled the reference's. 30,000 `replay` schedules
of the simulator pass, with 38,563 replays.

**It last runs at commit `b50ee8b`.** It added a field to every data frame, a virtual call to every send and a mode to every shard, and it
rests on epochs whose frames are a function of the cuts, which placement by measured load gives up. So it was not ported.

## Mistakes on the way

- The replay's engine waited for an epoch interval before each report, as on live input, so 31 recorded epochs took 5.4 s. The leader also took two checkpoints
  after it. Both were fixed before the comparison.
- The first comparison used all 256 partitions with an idle timeout of 15 s. Sparse partitions then decided when the cut moved, and the CPU time
  of a 10 s sample varied from 0.45 to 2.53.
- Frames can overtake the command that announces a replay. The simulator showed it as needless rollbacks; they are now kept until it arrives.
