"""What an agent keeps on disk: saved values, releases, its drain and its recent endings."""
