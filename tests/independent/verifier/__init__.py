"""A black-box recorder and checker of feedrelay's promises. It shares no code with the product or the lab."""
