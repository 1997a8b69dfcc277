/** Logical controllers: configuration changes in, universal rule changes out. */
package dev.tern.logical;
