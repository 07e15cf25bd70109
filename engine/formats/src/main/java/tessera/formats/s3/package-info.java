/** Files in S3 and stores like it. Loaded with the optional libraries. */
package tessera.formats.s3;
