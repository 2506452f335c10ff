//! Builds the router and its OpenAPI document from the same list.
//!
//! Invariant: there is no way to add a route without describing it, and it takes only what is described.

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::Router;
use axum::handler::Handler;
use axum::http::Method;
use axum::middleware::from_fn_with_state;
use axum::routing::{MethodFilter, on};
use holdfast_manager::api;
use schemars::generate::SchemaSettings;
use schemars::{JsonSchema, SchemaGenerator};
use serde_json::{Value, json};

use super::inbox::Sender;
use super::parameters;
use crate::api::SEEN_HEADER;

const INTRODUCTION: &str = "Any manager answers. A change returns once etcd has it, without \
    waiting for a gateway. After a timeout or a 503 it may or may not have happened: repeat it, at \
    any manager. Where a request takes a random `token` or an `id`, that is what makes a repeat \
    safe, so always send one. And before the first try of a change, get /v1/revision, and send it with \
    every try in the header `holdfast-seen`. A try that was held up on its way then cannot undo what \
    has been done since. A parameter or field that is not described here is refused. docs/operating/security.md says which roles may ask what.";

/// Marks an operation that a project's credential may ask for, within its project.
const FOR_PROJECTS: &str = "x-for-projects";

pub struct Routes {
    router: Router<Sender>,
    paths: Value,
    schemas: SchemaGenerator,
}

/// A route that still has to say what it answers.
#[must_use]
pub struct Operation<'a> {
    description: &'a mut Value,
    schemas: &'a mut SchemaGenerator,
}

impl Routes {
    pub fn new() -> Self {
        let settings = SchemaSettings::draft2020_12().with(|settings| {
            settings.definitions_path = "/components/schemas".into();
        });
        Self { router: Router::new(), paths: json!({}), schemas: settings.into_generator() }
    }

    /// `line` is such as `GET /v1/volumes/{name}`, and `id` names it in generated clients.
    pub fn add<T: 'static>(
        &mut self,
        line: &str,
        id: &str,
        summary: &str,
        handler: impl Handler<T, Sender>,
    ) -> Operation<'_> {
        let (method, path) = line.split_once(' ').expect("a method and a path");
        let filter = Method::try_from(method).ok().and_then(|it| MethodFilter::try_from(it).ok());
        let route = on(filter.expect("a usual method"), handler);
        self.router = std::mem::take(&mut self.router).route(path, route);

        let names = path.split('/').filter_map(|part| part.strip_prefix('{')?.strip_suffix('}'));
        let parameter = |name| json!({"name": name, "in": "path", "required": true, "schema": {"type": "string"}});
        let seen = json!({"name": SEEN_HEADER, "in": "header", "schema": {"type": "integer", "minimum": 0}});
        let seen = (method != "GET").then_some(seen);
        let description = &mut self.paths[path][method.to_lowercase()];
        *description = json!({
            "operationId": id,
            "summary": summary,
            "parameters": names.map(parameter).chain(seen).collect::<Value>(),
            "responses": {"default": {"$ref": "#/components/responses/Failure"}},
        });
        Operation { description, schemas: &mut self.schemas }
    }

    pub fn open_to_projects(&self) -> BTreeSet<String> {
        let paths = self.paths.as_object().into_iter().flatten();
        let lines = paths.flat_map(|(path, methods)| {
            let open =
                methods.as_object().into_iter().flatten().filter(|it| it.1[FOR_PROJECTS] == true);
            open.map(move |(method, _)| format!("{} {path}", method.to_uppercase()))
        });
        lines.collect()
    }

    pub fn into_router(mut self) -> Router<Sender> {
        let router = std::mem::take(&mut self.router);
        router
            .route_layer(from_fn_with_state(Arc::new(self.document()), parameters::refuse_unknown))
    }

    pub fn document(mut self) -> Value {
        let failure = json!({
            "description": "400 invalid, 401 unauthorized, 403 forbidden, 404 not-found, \
                            409 conflict or over-quota, 412 outdated or 503 unavailable",
            "content": content::<api::Error>(&mut self.schemas),
        });
        let version = env!("CARGO_PKG_VERSION");
        json!({
            "openapi": "3.1.0",
            "info": {"title": "Holdfast", "version": version, "description": INTRODUCTION},
            "security": [{"certificate": []}, {"token": []}],
            "paths": self.paths,
            "components": {
                "securitySchemes": {
                    "certificate": {"type": "mutualTLS"},
                    "token": {"type": "http", "scheme": "bearer", "description": "Only reads"},
                },
                "responses": {"Failure": failure},
                "schemas": self.schemas.take_definitions(true),
            },
        })
    }
}

impl Operation<'_> {
    /// It must pass its call to the core, which keeps that within the project, or tell nothing of any.
    pub fn for_projects(self) -> Self {
        self.description[FOR_PROJECTS] = true.into();
        self
    }

    pub fn query<T: JsonSchema>(self, name: &str, meaning: &str) -> Self {
        let schema = self.schemas.subschema_for::<T>();
        let parameter =
            json!({"name": name, "in": "query", "description": meaning, "schema": schema});
        self.description["parameters"].as_array_mut().expect("made so").push(parameter);
        self
    }

    pub fn takes<T: JsonSchema>(self) -> Self {
        let content = content::<T>(self.schemas);
        self.description["requestBody"] = json!({"required": true, "content": content});
        self
    }

    pub fn gives<T: JsonSchema>(self) {
        let content = content::<T>(self.schemas);
        self.description["responses"]["200"] = json!({"description": "Done", "content": content});
    }
}

fn content<T: JsonSchema>(schemas: &mut SchemaGenerator) -> Value {
    json!({"application/json": {"schema": schemas.subschema_for::<T>()}})
}
