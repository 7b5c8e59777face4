"""One controller starts, drives and synchronizes many worker processes."""
