# Connections to Kafka

## Problem

100 nodes kept 5,388 connections to one broker. Every node looks up the limits and partitions of every sink, and each table kept its own idle connection for metadata.

## Options

| Option | Decision |
|---|---|
| One `ConnectionContext` for all tables with equal options | Rejected on paper: it is also a table's monitor of silent brokers, and one sink's stall would be reported for all. |
| A fixed number of connections that each request borrows | Rejected on paper: a request that hangs, or 40 sinks on a slow network, would delay the source's lookups. |
| **A pool of idle sessions for all tables with equal options** | Chosen. No request waits for another, except the lookups at an attempt's start, which run two at a time. |

A writer still has its own connections, and the number of writers follows the volume. With 8 nodes and 16 sinks, the former code kept 160 connections in `test_kafka_connections.py`,
which now requires under 128. A larger cluster was not measured.

## Not changed

Each attempt fences up to 32 writers of every sink, whether or not they were used. The manifest would have to keep each sink's greatest writer count.

## The live generator

It sent at most 200 ms of the stream per round trip, to one broker after another. At a high rate it also filled one partition's batch before the next, so a request carried a single batch.
It now advances all partitions together until it has caught up or a batch is full, and builds the next batches meanwhile. After a stall of 4 s, the stream took 19 requests, and now at most 3.
