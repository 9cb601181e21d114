"""What the scripts of one folder share. Their lab scenarios are in `scenarios/`."""
