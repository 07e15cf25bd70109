# Parquet decimals lost digits when read as text

Date: 2027-01-06. Status: fixed.

The independent review of 13fc7636 found it. A decimal went through a double, so two keys of 20 digits became one
(`parquet-decimals-lose-digits-as-text`).

A batch now keeps the exact value beside the double, and its text is the decimal as it is stored. `ParquetInputTest` shows it. The text of
short decimals changes too, to what other readers show: `12.50` and `5`, not `12.5` and `5.0`. Reading them as numbers gives the same bits
as before.

Jobs that read decimals of more than 15 digits as text may have merged keys.
