/**
 * The typed fields of the API, their spellings in JSON and in the log, and the refusals of bad
 * ones. Start at {@link FieldSet}.
 */
package dev.tern.config.field;
