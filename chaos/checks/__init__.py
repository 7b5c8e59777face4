"""Each check takes a history and one of its generations, and yields a sentence for each violation."""
