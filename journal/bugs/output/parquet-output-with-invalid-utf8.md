# Parquet output held strings that are not UTF-8

Date: 2027-01-06. Status: fixed.

The independent review of 13fc7636 found it. The documents say that such ids are refused, but nothing checked them, and other readers then
refuse the whole column (`parquet-output-with-invalid-utf8`).

The writer now refuses them, and names the formats that hold any bytes. `ParquetInputTest` shows it. It costs a pass over each string, which
was not measured. Earlier outputs with such ids have the right bytes, but other tools may not read them.
