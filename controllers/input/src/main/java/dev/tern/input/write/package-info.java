/** The calls that change resources, from the request to its lasting answer, and their dry runs. */
package dev.tern.input.write;
