"""The options of a CSV file source."""

CSV_SOURCE = {"connector": "filesystem", "path": "input.csv", "format": "csv"}
