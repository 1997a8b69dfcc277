"""Lets Neutron drive Tern. Imports point one way: plugin, sync, translate, db, and then the modules here."""
