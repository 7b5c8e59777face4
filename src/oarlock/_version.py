"""The version that every handshake compares."""

VERSION = "0.8.0"
