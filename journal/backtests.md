# Backtests
