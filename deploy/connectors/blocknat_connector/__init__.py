"""Connectors declare an orchestrator's guests to blocknat. Each subpackage is one connector."""
