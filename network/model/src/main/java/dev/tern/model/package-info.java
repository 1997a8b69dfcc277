/** The saved resources, and the records that carry them to logical controllers. */
package dev.tern.model;
