# Bug 440: each checkpoint wrote a definition

A cluster's store had 43 objects under `definitions/` after a few seconds with a checkpoint interval of 100 ms.

The first guess was that the order of a protobuf map changed the checksum. It was wrong: the message has no map, and all 43 objects were equal.
A new manifest copied the previous one's spec but not its reference to the definition, so `WriteCheckpointRecord` always wrote one.
Earlier definitions are deleted only by a checkpoint that shares its predecessor's, so a running job deleted none.

The existing test counted definitions after `run` had ended, which collects them. The new one counts them while the job runs.
