apiVersion: v2
name: lockstep
description: A cluster of Lockstep, a stream engine for Flink SQL window queries
type: application
version: 0.5.0
appVersion: "0.5.0"
